package manual_test

import (
	"go/ast"
	"go/types"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const obstacleFile = "internal/hot/shape/obstacles.go"

var (
	sentence  = regexp.MustCompile(`^[a-z']+ [\w',()]+ [\w',()]`)
	reports   = regexp.MustCompile(`^(slog\.\w+|errors\.New|\w+\.Errorf)$`)
	sqlCase   = regexp.MustCompile(`(?s)\n'Obstacle', CASE\n.*?\n    END,`)
	sqlReason = regexp.MustCompile(`THEN '(.*)'`)
)

// Go turns any string literal into an Obstacle, so this looks for what reads like one.
func TestEveryObstacleIsListedAndEveryListedOneIsUsed(t *testing.T) {
	all := sources(t)
	var inSQL []string
	for _, m := range sqlReason.FindAllStringSubmatch(sqlCase.FindString(all["internal/hot/shape/table.sql"]), -1) {
		inSQL = append(inSQL, m[1])
	}
	require.NotEmpty(t, inSQL)

	names := map[string]bool{}
	for file, source := range all {
		folder := path.Dir(file)
		gives := folder == path.Dir(obstacleFile) || folder == "internal/router/deferral" || strings.Contains(source, "TurnHolder(")
		if file == obstacleFile || path.Ext(file) != ".go" || !gives && !strings.Contains(source, "shape.Err") {
			continue
		}
		ast.Inspect(parse(t, file), func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.Ident:
				names[n.Name] = true
			case *ast.CallExpr:
				return !reports.MatchString(types.ExprString(n.Fun))
			case *ast.BasicLit:
				if value := text(n); gives && value != "timestamp with time zone" {
					assert.NotRegexp(t, sentence, value, "%s gives a reason that belongs in %s", file, obstacleFile)
				}
			}
			return true
		})
	}

	var listed []string
	for _, b := range blocks(t, obstacleFile) {
		for _, c := range b.constants {
			listed = append(listed, c.value)
			assert.True(t, names[c.name] || slices.Contains(inSQL, c.value), "nothing gives %s as its reason", c.name)
		}
	}
	assert.Subset(t, listed, inSQL, "table.sql gives a reason that belongs in %s", obstacleFile)
}
