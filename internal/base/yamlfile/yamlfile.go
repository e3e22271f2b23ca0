// Package yamlfile reads a YAML file that a person has written, and tells each mistake by its line and in plain words.
package yamlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// ErrEmpty is the error of a file with nothing but comments.
var ErrEmpty = errors.New("is empty")

// Decode fills the struct that into points to, and returns the place of the whole. An unknown key is a mistake.
func Decode(path string, text []byte, into any) (Place, error) {
	f := &file{path: path, lines: strings.Split(string(text), "\n"), types: map[string]reflect.Type{}}
	f.learn(reflect.TypeOf(into))
	var tree, extra yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	err := documents.Decode(&tree)
	if errors.Is(err, io.EOF) {
		return Place{}, fmt.Errorf("%s %w", path, ErrEmpty)
	}
	if err != nil {
		return Place{}, f.explain(err)
	}
	if err := documents.Decode(&extra); err == nil && extra.Content[0].Tag != "!!null" {
		f.report(extra.Line, "a second YAML document begins here; this file has only one")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return Place{}, f.explain(err)
	}
	f.refuseEmptyItems(&tree)
	if err := tree.Load(into, yaml.WithKnownFields()); err != nil {
		return Place{}, f.explain(err)
	}
	return Place{file: f, node: tree.Content[0], Line: tree.Content[0].Line}, f.err()
}

func (f *file) learn(t reflect.Type) {
	switch kind := t.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map:
		f.learn(t.Elem())
	case kind == reflect.Struct && f.types[t.String()] == nil:
		f.types[t.String()] = t
		for field := range t.Fields() {
			if field.IsExported() {
				f.learn(field.Type)
			}
		}
	}
}

// refuseEmptyItems finds the list items that decoding would silently drop.
func (f *file) refuseEmptyItems(n *yaml.Node) {
	for _, child := range n.Content {
		if n.Kind == yaml.SequenceNode && child.Tag == "!!null" {
			f.report(child.Line, "this list item is empty; fill it in or remove it")
		}
		f.refuseEmptyItems(child)
	}
}

var (
	unknownKey = regexp.MustCompile(`^field (.*) not found in type (\S+)$`)
	bareStar   = regexp.MustCompile(`^[^#"']*[-:,\[] *\*`) // YAML reads it as an alias
	wrongShape = regexp.MustCompile(`^cannot construct !!\w+ (?s:.*)into (\S+)$`)
)

const misindented = "this line is not indented like the others of its list or its keys"

// syntaxMistakes says what the library's commonest complaints mean.
var syntaxMistakes = map[string]string{
	"did not find expected '-' indicator":            misindented,
	"did not find expected key":                      misindented,
	"could not find expected ':'":                    "a key here or on the line before lacks its colon, or the space after that",
	"did not find expected ',' or ']'":               "a list in brackets lacks a comma or its closing bracket",
	"found unexpected end of stream":                 "a quote is not closed",
	"mapping values are not allowed in this context": "a colon is out of place; check this line's indentation, or put its value in quotes",
}

// explain turns the YAML library's errors into the file's own terms. It leaves values out, since one may be a secret.
func (f *file) explain(err error) error {
	var many *yaml.LoadErrors
	var one *yaml.LoadError
	switch {
	case errors.As(err, &many):
	case errors.As(err, &one):
		many = &yaml.LoadErrors{Errors: []*yaml.LoadError{one}}
	default:
		return fmt.Errorf("%s: %w", f.path, err)
	}
	for _, e := range many.Errors {
		message := e.Message
		if m := unknownKey.FindStringSubmatch(message); m != nil {
			message = fmt.Sprintf("unknown key %q; here the keys are %s", m[1], f.keysOf(m[2]))
		} else if m := wrongShape.FindStringSubmatch(message); m != nil {
			message = "expected " + f.shapeOf(m[1])
		} else if stray := f.strayCharacter(e.Mark.Line); stray != "" {
			message += stray
		} else {
			message = cmp.Or(syntaxMistakes[message], message)
		}
		f.report(e.Mark.Line, message)
	}
	return f.err()
}

// strayCharacter names a character that is hard to see, on the line of a syntax error or the one before.
func (f *file) strayCharacter(line int) string {
	for n := min(line, len(f.lines)); n >= max(line-1, 1); n-- {
		switch text := f.lines[n-1]; {
		case strings.HasPrefix(strings.TrimLeft(text, " "), "\t"):
			return fmt.Sprintf("; line %d is indented with a tab, so use spaces", n)
		case strings.Contains(text, "\u00a0"):
			return fmt.Sprintf("; line %d has a no-break space, so type a plain one", n)
		case bareStar.MatchString(text):
			return fmt.Sprintf("; on line %d, put the value that starts with * in quotes", n)
		case strings.HasPrefix(text, "```"):
			return fmt.Sprintf("; line %d is a Markdown fence, so remove it", n)
		}
	}
	return ""
}

// keysOf lists the keys of a struct.
func (f *file) keysOf(goType string) string {
	var keys []string
	for field := range f.types[goType].Fields() {
		if key, option, _ := strings.Cut(field.Tag.Get("yaml"), ","); option == "inline" {
			keys = append(keys, f.keysOf(field.Type.String()))
		} else if key != "" && key != "-" {
			keys = append(keys, key)
		}
	}
	return strings.Join(keys, ", ")
}

// shapeOf says what YAML a Go type takes.
func (f *file) shapeOf(goType string) string {
	switch {
	case f.types[goType] != nil:
		return "the keys " + f.keysOf(goType)
	case strings.HasPrefix(goType, "[]"):
		return "a list, with a dash before each item"
	case strings.HasPrefix(goType, "map["):
		return "lines of the form `name: value`"
	case goType == "time.Duration":
		return "a time with its unit, such as 30s, 5m or 24h"
	case goType == "int":
		return "a whole number, without quotes"
	}
	return "a single value; put it in quotes if it has brackets, braces or a colon"
}
