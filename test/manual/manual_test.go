// Package manual_test writes the manual's generated lists, and checks that the code has nothing which they leave out.
//
// A line <!--generated:FILE--> in a page is followed by the list that the constants of that Go file make.
package manual_test

import (
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var rewrite = flag.Bool("rewrite", false, "write the generated lists into docs")

const top = "../.."

var (
	root      = os.DirFS(top)
	generated = regexp.MustCompile(`(?m)^<!--generated:(\S+)-->\n(?:- .*\n)*`)
)

func TestGeneratedListsAreFresh(t *testing.T) {
	var shown []string
	for _, page := range glob(t, "docs/*.md") {
		was := read(t, page)
		now := generated.ReplaceAllStringFunc(was, func(list string) string {
			source := generated.FindStringSubmatch(list)[1]
			shown = append(shown, source)
			return "<!--generated:" + source + "-->\n- " + strings.Join(items(t, source), "\n- ") + "\n"
		})
		if *rewrite && now != was {
			require.NoError(t, os.WriteFile(filepath.Join(top, page), []byte(now), 0o644))
			continue
		}
		assert.Equal(t, now, was, "%s is stale; change the Go file that it names, and run go test ./test/manual -rewrite", page)
	}
	assert.ElementsMatch(t, append(kindFiles(t), obstacleFile), shown, "each list belongs in the manual once")
}

// items returns a file's list: the value of each constant of a Kind, and the comment of any other block of constants.
func items(t *testing.T, file string) (list []string) {
	for _, b := range blocks(t, file) {
		if file == obstacleFile {
			list = append(list, b.comment)
			continue
		}
		for _, c := range b.constants {
			list = append(list, c.value)
		}
	}
	require.NotContains(t, list, "", "%s has an item with no text", file)
	return list
}

type block struct {
	comment   string
	constants []constant
}

type constant struct{ name, value string }

// blocks returns the declarations of a file that has only string constants.
func blocks(t *testing.T, file string) (found []block) {
	for _, decl := range parse(t, file).Decls {
		decl, ok := decl.(*ast.GenDecl)
		require.True(t, ok && decl.Tok == token.CONST, "%s may have only constants", file)
		b := block{comment: strings.Join(strings.Fields(decl.Doc.Text()), " ")}
		for _, spec := range decl.Specs {
			spec := spec.(*ast.ValueSpec)
			b.constants = append(b.constants, constant{spec.Names[0].Name, text(spec.Values[0])})
		}
		found = append(found, b)
	}
	return found
}

// text returns the value of a string literal, or else "".
func text(n ast.Node) (value string) {
	if literal, ok := n.(*ast.BasicLit); ok && literal.Kind == token.STRING {
		value, _ = strconv.Unquote(literal.Value) // it has been parsed
	}
	return value
}

// sources returns the text of each Go and SQL file of the product, by its path.
func sources(t *testing.T) map[string]string {
	found := map[string]string{}
	require.NoError(t, fs.WalkDir(root, "internal", func(name string, entry fs.DirEntry, err error) error {
		switch ext := path.Ext(name); {
		case err != nil:
			return err
		case entry.Name() == "testdata" || name == "internal/testkit":
			return fs.SkipDir
		case (ext == ".go" || ext == ".sql") && !strings.HasSuffix(name, "_test.go"):
			found[name] = read(t, name)
		}
		return nil
	}))
	return found
}

func parse(t *testing.T, file string) *ast.File {
	tree, err := parser.ParseFile(token.NewFileSet(), file, read(t, file), parser.ParseComments|parser.SkipObjectResolution)
	require.NoError(t, err)
	return tree
}

func read(t *testing.T, file string) string {
	data, err := fs.ReadFile(root, file)
	require.NoError(t, err)
	return string(data)
}

func glob(t *testing.T, pattern string) []string {
	files, err := fs.Glob(root, pattern)
	require.NoError(t, err)
	require.NotEmpty(t, files)
	return files
}
