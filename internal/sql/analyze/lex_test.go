package analyze

import (
	"strings"
	"testing"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
)

var seeds = []string{
	`SELECT 1, 1.5, .5e-3, 1..2, 3000000000, 0x1F, 1_000.5e+3, $1, a$1, 'a''b', E'\'', $q$ $$; $q$; SELECT "a;""b"`,
	"SELECT 'a' -- c\n 'b', e'\\''\n'\\'' /* a /* ; */ b */; SELECT B'1', x'f', N'n', U&'\\0041', U&\"a\" UESCAPE '!'",
	`SELECT 1+--;` + "\n2, 3*/*;*/4, a[1:2], interval '1' day, nextval('s')",
	`WITH a AS (DELETE FROM t RETURNING *) INSERT INTO u TABLE a ON CONFLICT (k) DO UPDATE SET v = DEFAULT`,
	`DO $$DECLARE x int; BEGIN x := 1; END$$; ALTER TABLE t ADD c int; DROP TRIGGER g ON t; COPY t FROM STDIN`,
}

// Whatever the lexer takes for a literal or a semicolon, PostgreSQL must too.
func FuzzLexerAgreesWithPostgreSQL(f *testing.F) {
	for _, sql := range seeds {
		f.Add(sql)
	}
	kinds := map[pg.Token]tokenKind{pg.Token_ICONST: integerToken, pg.Token_FCONST: numberToken, pg.Token_SCONST: stringToken}
	f.Fuzz(func(t *testing.T, sql string) {
		if _, err := Parse(sql); err != nil || strings.Contains(sql, "\x00") || !utf8.ValidString(sql) {
			return
		}
		scanned, err := pg.Scan(withoutCommentsInStrings(sql))
		require.NoError(t, err)
		theirs := map[token]bool{}
		var bounds []int
		for _, tok := range scanned.Tokens {
			theirs[token{kinds[tok.Token], int(tok.Start), int(tok.End)}] = true
			if tok.Token == pg.Token_ASCII_59 {
				bounds = append(bounds, int(tok.Start))
			}
		}
		require.Equal(t, append(bounds, len(sql)), semicolons(nil, sql))
		for _, literal := range literalsOf(sql) {
			require.True(t, theirs[literal], "%+v", literal)
		}
	})
}

func FuzzGet(f *testing.F) {
	for _, sql := range seeds {
		f.Add(sql)
	}
	cache := NewCache(&catalog.Catalog{})
	f.Fuzz(func(t *testing.T, sql string) {
		statements, _ := cache.Get(sql, public)
		for _, s := range statements {
			require.Equal(t, s.SQL, sql[s.Offset:s.Offset+len(s.SQL)])
			if _, err := s.Tree(); err == nil {
				text, _ := s.Parameterized()
				_, err = Parse(text)
				require.NoError(t, err, text)
			}
		}
	})
}
