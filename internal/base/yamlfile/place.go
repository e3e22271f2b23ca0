package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v4"
)

// file collects the mistakes in a file.
type file struct {
	path     string
	lines    []string
	types    map[string]reflect.Type // the structs that it is decoded into, by name
	mistakes []mistake
}

type mistake struct {
	line    int
	message string
}

func (f *file) report(line int, message string) {
	f.mistakes = append(f.mistakes, mistake{line, message})
}

func (f *file) err() error {
	slices.SortStableFunc(f.mistakes, func(a, b mistake) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for _, m := range f.mistakes {
		errs = append(errs, Place{file: f, Line: m.line}.Blame(errors.New(m.message)))
	}
	return errors.Join(errs...)
}

// Place is where a value is in the file. For a missing value it is the line of what should hold it.
type Place struct {
	file *file
	node *yaml.Node // nil for a missing value
	Name string     // the key
	Line int
}

func (p Place) content() []*yaml.Node {
	if p.node == nil {
		return nil
	}
	return p.node.Content
}

// Key is the place of a mapping's value.
func (p Place) Key(name string) Place {
	for pair := range slices.Chunk(p.content(), 2) {
		if len(pair) == 2 && pair[0].Value == name {
			return Place{p.file, pair[1], name, pair[0].Line}
		}
	}
	return Place{p.file, nil, name, p.Line}
}

// Item is the place of a list's item.
func (p Place) Item(i int) Place {
	if items := p.content(); i < len(items) {
		return Place{p.file, items[i], p.Name, items[i].Line}
	}
	return Place{p.file, nil, p.Name, p.Line}
}

// Text is a single value as it is written, or "".
func (p Place) Text() string {
	if p.node == nil {
		return ""
	}
	return p.node.Value
}

// Errorf notes a mistake, for Mistakes.
func (p Place) Errorf(format string, args ...any) {
	p.file.report(p.Line, fmt.Sprintf(format, args...))
}

// Mistakes returns all that have been noted in the file, each with its line, or nil.
func (p Place) Mistakes() error { return p.file.err() }

// Blame puts the place before an error. The zero Place adds nothing.
func (p Place) Blame(err error) error {
	if p.file == nil {
		return err
	}
	return fmt.Errorf("%s:%d: %w", p.file.path, max(p.Line, 1), err)
}
