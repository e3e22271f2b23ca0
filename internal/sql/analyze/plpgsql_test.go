package analyze

import (
	"slices"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"

	"cleave/internal/sql/catalog"
)

func TestBodiesAreParsedWithoutACatalog(t *testing.T) {
	for _, c := range []struct{ arguments, result, source string }{
		{"", "void", `DECLARE u users; BEGIN u.id := sought(); u.name = 1; END`},
		{"", "void", `DECLARE u app.users; n int; BEGIN SELECT sought(), 1, 2 INTO u.id, u."Odd name", n; END; -- done`},
		{"", "void", `DECLARE u users; BEGIN u.home := NULL; u.home.city := 1; u.home.zip := sought(); u.tags[1] := 2; END`},
		{"", "void", `#variable_conflict use_column
			<<top>> DECLARE u users; BEGIN top.u.id := sought(); GET DIAGNOSTICS u.n = ROW_COUNT; END top`},
		{"", "void", `DECLARE u t.c%TYPE; BEGIN FOR u.a, u.b IN SELECT 1, sought() LOOP u.update := 1; UPDATE t SET a = 1; END LOOP; END`},
		{"", "void", `DECLARE u users; BEGIN u.query := 1; u.message := 2; u.table := 3; u.next := 4; RAISE USING MESSAGE = sought(); END`},
		{"", "void", `DECLARE a int[]; BEGIN a[1][sought():] := n FROM t; END`},
		{"u users", "void", `BEGIN u.id := sought(); END`},
		{"IN app.users, IN loop app.mood, IN refcursor", "", `BEGIN PERFORM sought(); COMMIT; END`},
		{"users", "void", `BEGIN $1.id := sought(); END`},
		{"n integer", "integer", `BEGIN own_name.n := sought(); RETURN n; END`},
		{"OUT a app.mood, OUT b app.users", "record", `BEGIN SELECT 1, sought() INTO a, b.id; RETURN; END`},
		{"", "TABLE(a app.mood, b integer)", `BEGIN FOR a, b IN SELECT 1, sought() LOOP RETURN NEXT; END LOOP; END`},
		{"c refcursor", "void", "#variable_conflict use_column\nBEGIN OPEN c FOR SELECT sought(); END"},
		{"", "trigger", `DECLARE r audit; BEGIN r.new := 1; r.at := sought(); NEW.a := 1; RETURN NEW; EXCEPTION WHEN OTHERS THEN RETURN NULL; END`},
		{"", "void", `DECLARE u users%ROWTYPE := sought(); BEGIN u.id := 1; END`},
		{"", "void", `BEGIN DECLARE a int; u CONSTANT record NOT NULL DEFAULT sought(); BEGIN END; END`},
		{"", "void", `DECLARE u rec = sought(); c CURSOR FOR SELECT 1; r record; BEGIN FOR r IN c LOOP END LOOP; END`},
	} {
		b := parseBody(&catalog.Function{Language: "plpgsql", Arguments: c.arguments, Result: c.result, Source: c.source})
		assert.False(t, b.opaque, c.source)
		assert.True(t, slices.ContainsFunc(b.statements, func(tree *pg.Node) bool {
			return slices.ContainsFunc(Find[*pg.FuncCall](tree), func(call *pg.FuncCall) bool { return call.Funcname[0].GetString_().Sval == "sought" })
		}), c.source)
	}
}

func TestCodeThatCannotBeParsedIsSearched(t *testing.T) {
	const work = `set_config('app.a', '1', false), pg_advisory_lock(1), current_date`
	for language, source := range map[string]string{
		"plpgsql":    `BEGIN unknown := ` + work + `; END`,
		"sql":        `SELECT ` + work + ` IN A NEWER SYNTAX`,
		"plpython3u": `plpy.execute("SELECT ` + work + `")`,
	} {
		p := NewCache(new(catalog.Catalog)).Routine(&catalog.Function{Language: language, Result: "void", Volatile: true, Source: source}, nil)
		assert.True(t, p.Opaque && p.State.HidesSetting && p.Advisory && p.Time.Needs() >= catalog.KeywordClock, language)
	}
}

func TestCodeInAnotherLanguageMayCatchAViolation(t *testing.T) {
	const source = `helpers.insert_or_skip(plpy, "INSERT INTO child VALUES (9)")`
	cache := NewCache(new(catalog.Catalog))
	assert.True(t, cache.Routine(&catalog.Function{Language: "plpython3u", Result: "void", Volatile: true, Source: source}, nil).Catches)
	block, err := cache.Get(`DO LANGUAGE plperl $$ eval { spi_exec_query('INSERT INTO child VALUES (9)') } $$`, nil)
	assert.True(t, err == nil && block[0].Catches)
}
