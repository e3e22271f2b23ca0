package analyze

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
)

// The stack is small here, so that a recursion without a bound ends the test's process soon.
func TestChainsInTheSchemaLeaveTheStackBounded(t *testing.T) {
	cat, _ := catalogtest.Load(t, `CREATE FUNCTION f0() RETURNS int RETURN 0;
		DO $$BEGIN FOR n IN 1..2000 LOOP
			EXECUTE format('CREATE FUNCTION f%s() RETURNS int LANGUAGE plpgsql AS %L', n, format('BEGIN RETURN f%s()%s; END', n - 1, repeat(' + 1', 30)));
		END LOOP; END$$`)
	defer debug.SetMaxStack(debug.SetMaxStack(64 << 20))
	for sql, opaque := range map[string]bool{"SELECT f20()": false, "SELECT f2000()": true} {
		found, err := NewCache(cat).Get(sql, public)
		require.NoError(t, err)
		require.Equal(t, opaque, found[0].Opaque, sql)
	}
}

func TestCodeWithinManyStringsMayDoAnything(t *testing.T) {
	cat, _ := catalogtest.Load(t, "")
	for levels, followed := range map[int]bool{3: true, 1000: false} {
		sql := "SET a.b = 1"
		for n := range levels {
			sql = fmt.Sprintf("DO $t%d$BEGIN %s; END$t%[1]d$", n, sql)
		}
		found, err := NewCache(cat).Get(sql, public)
		require.NoError(t, err)
		require.Equal(t, !followed, found[0].Opaque)
		require.Equal(t, map[bool]string{true: "a.b", false: catalog.AnySetting}[followed], AssignmentsIn(sql)[0].Name)
	}
}

func TestATreeTooDeepForThePrinterIsRefused(t *testing.T) {
	const levels = 1000
	tree, err := Statement{SQL: "SELECT 1"}.Tree()
	require.NoError(t, err)
	for range 100 { // as a join puts views in
		outer, err := Statement{SQL: "SELECT " + strings.Repeat("(SELECT ", levels) + "1" + strings.Repeat(")", levels)}.Tree()
		require.NoError(t, err)
		Find[*pg.SubLink](outer)[levels-1].Subselect, tree = tree, outer
	}
	_, err = Print(tree)
	require.ErrorIs(t, err, ErrStackDepth)
}
