package routine

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

// With check_function_bodies off, a function can have any text. It must get a copy or an obstacle, and a copy must take any notice.
func FuzzCopy(f *testing.F) {
	var schema strings.Builder
	for _, name := range []string{"schema.sql", "kinds.sql", "sale.sql"} {
		text, err := os.ReadFile("../../../test/routines/testdata/" + name)
		require.NoError(f, err)
		schema.Write(text)
	}
	c, _ := catalogtest.Load(f, schema.String())
	for i, body := range regexp.MustCompile(`(?s)\$\$(.*?)\$\$`).FindAllStringSubmatch(schema.String(), -1) {
		for kind := range uint8(5) {
			f.Add(body[1], kind)
		}
		f.Add(body[1][:len(body[1])*(i%7+1)/8], uint8(i%5))
	}
	for _, body := range []string{`BEGIN INSERT INTO log VALUES (""); END`, `BEGIN RETURN NEXT; END`, `DECLARE x; BEGIN END`, `BEGIN FOR`, `f.`} {
		for kind := range uint8(5) {
			f.Add(body, kind)
		}
	}
	path := []string{"public"}
	table := c.Lookup(path, "", "lines")
	f.Fuzz(func(t *testing.T, source string, kind uint8) {
		if strings.Contains(source, "\x00") {
			t.Skip("PostgreSQL has no such text")
		}
		function := &catalog.Function{Schema: "public", Name: "f", Language: "plpgsql", Volatile: true, Source: source, Arguments: "item integer, integer", Result: "integer"}
		var trigger analyze.Trigger
		switch kind % 5 {
		case 0, 1:
			function.Arguments, function.Result = "", "trigger"
			trigger = analyze.Trigger{Table: table, Trigger: &catalog.Trigger{Function: function, Row: true, Before: kind%5 == 1, NewTable: "after"}}
		case 2:
			function.Result, function.ReturnsSet = "SETOF stock", true
		case 3:
			function.Language = "sql"
		}
		copied, err := copyOf(analyze.NewCache(c), function, trigger, path)
		if err != nil {
			return
		}
		r := &run{Copy: copied, tried: make([]bool, len(copied.calls))}
		require.NotContains(t, r.script(minGuesses, true), "\x00")
		r.read(&pgconn.Notice{Code: eventCode, Message: source})
	})
}
