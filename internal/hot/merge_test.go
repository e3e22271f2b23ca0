package hot

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog/catalogtest"
)

func TestMergedInsertsLeaveTheSameRows(t *testing.T) {
	t.Parallel()
	cat, db := catalogtest.Load(t, `CREATE TABLE parents (id int PRIMARY KEY, note varchar(8), day date DEFAULT '2027-01-01');
		CREATE TABLE children (parent int REFERENCES parents, n numeric(4, 1), tags text[])`)
	const number, text, texts = pgtype.Int4OID, pgtype.TextOID, pgtype.TextArrayOID
	var steps []*Step
	insert := func(owner *waiter, sql string, types []uint32, values ...string) *Step {
		found, err := analyze.NewCache(cat).Get(sql, []string{"public"})
		require.NoError(t, err)
		template := Recognize(sql, found[0].Plan, cat)
		template.ParamOIDs = types
		require.NoError(t, template.PrepareInsert(t.Context(), cat, db))
		s := &Step{Statement: &Statement{Query: wire.Text(sql, values...), Recipe: template.Recipe}, owner: owner}
		s.ParamOIDs, steps = types, append(steps, s)
		return s
	}
	const parent = `INSERT INTO parents (note, id, day) VALUES ($2, $1, DEFAULT)`
	for _, id := range []string{"1", "2", "3"} {
		owner := &waiter{}
		if s := insert(owner, parent, []uint32{number, text}, id, `a"\,{ `); id == "2" {
			s.Params[1] = nil
		}
		insert(owner, `INSERT INTO children VALUES ($1, $2 / 3.0, '{x}')`, []uint32{number, number}, id, "1")
		insert(owner, `INSERT INTO children VALUES ($1, $2 / 3.0, '{x}'), ($1, $3 / 3.0, '{x}')`, []uint32{number, number, number}, id, "2", "4")
	}
	binary := insert(&waiter{}, parent, []uint32{number, text}, "\x00\x00\x00\x04", "NULL")
	binary.ParamFormats = []int16{pgtype.BinaryFormatCode}
	insert(&waiter{}, `INSERT INTO children VALUES (NULL, $1), (NULL, 7)`, []uint32{number}, "5")
	insert(&waiter{}, `INSERT INTO children (tags) VALUES ($1)`, []uint32{texts}, "{y,z}")

	const tables = `SELECT string_agg(row, ' ' ORDER BY row) FROM (SELECT parents::text FROM parents UNION ALL SELECT children::text FROM children) r (row)`
	oneByOne, together := &flight{}, &flight{calls: merge(steps)}
	for _, s := range steps {
		oneByOne.add(&s.Query)
	}
	require.Len(t, together.calls, 5, "parents in each format, the like children, and two others")
	want := stateAfter(t, db, oneByOne, tables)
	require.NotEmpty(t, want)
	require.Equal(t, want, stateAfter(t, db, together, tables))
}

// The decider may run a step again, commit, and be lost before it answers.
func TestResultOfAnAttemptThatWasRolledBackIsNotDelivered(t *testing.T) {
	t.Parallel()
	steps := []Step{{Statement: &Statement{Query: wire.Query{SQL: `INSERT INTO t VALUES (1) RETURNING id`}}, owner: &waiter{}}}
	first, second := &flight{}, &flight{}
	first.run([]*Step{&steps[0]})
	first.calls[0].take(wire.Result{Tag: "INSERT 0 1", Rows: [][][]byte{{[]byte("7")}}})
	require.Len(t, awaitedResults(steps), 1)
	second.run([]*Step{&steps[0]})
	require.Nil(t, awaitedResults(steps))
}
