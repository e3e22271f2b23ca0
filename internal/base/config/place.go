package config

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// file collects the mistakes in a cluster file.
type file struct {
	path     string
	lines    []string
	root     place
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
		errs = append(errs, fmt.Errorf("%s:%d: %s", f.path, max(m.line, 1), m.message))
	}
	return errors.Join(errs...)
}

// place is where a value is in the file. For a missing value it is the line of what should hold it.
type place struct {
	file *file
	node *yaml.Node // nil for a missing value
	name string     // the key
	line int
}

func (p place) content() []*yaml.Node {
	if p.node == nil {
		return nil
	}
	return p.node.Content
}

func (p place) key(name string) place {
	for pair := range slices.Chunk(p.content(), 2) {
		if len(pair) == 2 && pair[0].Value == name {
			return place{p.file, pair[1], name, pair[0].Line}
		}
	}
	return place{p.file, nil, name, p.line}
}

func (p place) item(i int) place {
	if items := p.content(); i < len(items) {
		return place{p.file, items[i], p.name, items[i].Line}
	}
	return place{p.file, nil, p.name, p.line}
}

func (p place) errorf(format string, args ...any) {
	p.file.report(p.line, fmt.Sprintf(format, args...))
}

// keysOf lists the keys of one of this package's types.
func keysOf(typeName string) string {
	var keys []string
	for _, value := range []any{Cluster{}, Store{}, Node{}, Router{}, Process{}, Control{}, Pool{}} {
		if t := reflect.TypeOf(value); t.Name() == typeName {
			for field := range t.Fields() {
				key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
				keys = append(keys, key)
			}
		}
	}
	return strings.Join(keys, ", ")
}

// shapeOf says what YAML a Go type takes.
func shapeOf(goType string) string {
	switch name, isOurs := strings.CutPrefix(goType, "config."); {
	case isOurs:
		return "the keys " + keysOf(name)
	case strings.HasPrefix(goType, "[]"):
		return "a list, with a dash before each item"
	case strings.HasPrefix(goType, "map["):
		return "lines of the form `name: value`"
	case goType == "int":
		return "a whole number, without quotes"
	}
	return "a single value; put it in quotes if it has brackets, braces or a colon"
}
