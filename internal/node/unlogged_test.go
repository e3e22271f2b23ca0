package node_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestUnloggedRowsSurviveACleanRestartAndNoCrash(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	run := func(sql string) (rows int64) {
		g.start(0)
		g.healthy()
		tag, err := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[0].Postgres)).Exec(t.Context(), sql)
		require.NoError(t, err)
		return tag.RowsAffected()
	}
	const addAndFind = `INSERT INTO scratch DEFAULT VALUES; SET enable_seqscan = off; SELECT FROM scratch WHERE id > 0`
	run(`CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY); ` + addAndFind)
	require.NoError(t, g.end(0, syscall.SIGTERM))
	require.EqualValues(t, 2, run(addAndFind))
	g.kill(0)
	require.EqualValues(t, 1, run(addAndFind))
}
