package analyze

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/catalog"
	"cleave/internal/sql/dialect"
)

func speak(t *testing.T, major int32) {
	dialect.Speak(major)
	t.Cleanup(func() { dialect.Speak(0) })
}

func treeOf(t *testing.T, sql string) *pg.Node {
	tree, err := Statement{SQL: sql}.Tree()
	require.NoError(t, err, sql)
	return tree
}

func TestNewerKeywordsAreNames(t *testing.T) {
	const from16 = "absent format indent json_array json_arrayagg json_object json_objectagg keys scalar system_user "
	const from17 = "conditional empty error json json_exists json_query json_scalar json_serialize json_table json_value keep merge_action nested omit " +
		"path plan quotes source string target unconditional"
	for major, words := range map[int32]string{15: from16 + from17, 16: from17} {
		speak(t, major)
		for word := range strings.FieldsSeq(words) {
			for _, form := range []string{
				`SELECT @, @.@, @(@ => 1), @('a', 'b'), @(), 1::@, CAST(1 AS @[]), @ 'a', 1 AS @, 1 @, @ @ FROM @ @ (@), @() AS t (@ @) ORDER BY @`,
				`WITH @ AS (SELECT) UPDATE @.@ @ SET @ = 1 WHERE @ = 'é' RETURNING @`,
				`CREATE FUNCTION @(@ @) RETURNS TABLE (@ @) RETURN @`,
				`CREATE TABLE @ (@ @ CONSTRAINT @ CHECK (@))`,
			} {
				bare := strings.ReplaceAll(form, "@", strings.ToUpper(word))
				tree, quoted := treeOf(t, bare), treeOf(t, strings.ReplaceAll(form, "@", `"`+word+`"`))
				for _, ref := range Find[*pg.ColumnRef](tree) {
					assert.True(t, strings.HasPrefix(bare[ref.Location:], strings.ToUpper(word)), bare)
				}
				assert.True(t, proto.Equal(normalized(tree), normalized(quoted)), bare)
			}
			b := parseBody(&catalog.Function{Language: "plpgsql", Arguments: word + " json", Result: "json", Source: strings.ReplaceAll(
				"#variable_conflict error\nDECLARE a json; b @; BEGIN @ := @(@, 1); INSERT INTO @ (@) VALUES (@); RETURN @; END", "@", word)})
			assert.Empty(t, b.unread, word)
		}
	}
}

func TestAVersionKeepsItsOwnKeywords(t *testing.T) {
	speak(t, 16)
	tree := treeOf(t, `SELECT system_user, json_array('1' FORMAT JSON RETURNING json), a IS JSON, a IS NOT JSON`)
	assert.Empty(t, Find[*pg.ResTarget](tree)[0].Val.GetColumnRef())
	assert.Len(t, Find[*pg.JsonIsPredicate](tree), 2)
}

func TestPlacesCountInTheClientsText(t *testing.T) {
	speak(t, 15)
	found, err := NewCache(new(catalog.Catalog)).Get(`SELECT json;SELECT"a"json;SELECT json = 7`, nil)
	require.NoError(t, err)
	require.Len(t, found, 3)
	assert.Equal(t, `SELECT"a"json`, found[1].SQL)
	sql, _ := found[2].Parameterized()
	assert.Equal(t, `SELECT json = $1`, sql)

	_, err = Parse(`SELECT 'é'::json, 1 a System_User`)
	var e *pgconn.PgError
	require.ErrorAs(t, err, &e)
	assert.Equal(t, `syntax error at or near "System_User"`, e.Message)
	assert.EqualValues(t, 23, e.Position)
}
