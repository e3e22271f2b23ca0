package catalogedit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/store/catalogedit"
	"cleave/internal/testkit/pgtest"
)

func TestAlteredTextSearchIsRepeated(t *testing.T) {
	from, to := pgtest.Connect(t, pgtest.Start(t).DSN), pgtest.Connect(t, pgtest.Start(t).DSN)
	var script string
	require.NoError(t, from.QueryRow(t.Context(), catalogedit.AlteredSearch).Scan(&script))
	require.Empty(t, script)
	const schema = `CREATE EXTENSION dict_int; SET search_path = '';`
	_, err := from.Exec(t.Context(), schema+`ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR email;
		ALTER TEXT SEARCH DICTIONARY english_stem (stopwords); ALTER TEXT SEARCH DICTIONARY public.intdict (maxlen = 3);
		ALTER TEXT SEARCH CONFIGURATION german ALTER MAPPING FOR uint WITH public.intdict`)
	require.NoError(t, err)
	require.NoError(t, from.QueryRow(t.Context(), catalogedit.AlteredSearch).Scan(&script))
	_, err = to.Exec(t.Context(), schema+script)
	require.NoError(t, err)
	var words string
	require.NoError(t, to.QueryRow(t.Context(), `SELECT concat_ws(' ', to_tsvector('english', 'the ann@example.org'), to_tsvector('german', '123456'))`).Scan(&words))
	require.Equal(t, `'the':1 '123':1`, words)
}
