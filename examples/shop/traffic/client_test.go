package traffic

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
	"cleave/internal/pg/sqlstate"
)

func TestOutcome(t *testing.T) {
	t.Parallel()
	shutdown := &pgconn.PgError{Severity: "FATAL", Code: "57P01"}
	for _, c := range []struct {
		err            error
		before, during history.Outcome // the commit
	}{
		{nil, history.Done, history.Done},
		{errNoRow, history.Declined, history.Declined},
		{sqlstate.Errorf(history.ForeignKeyViolation, ""), history.Declined, history.Declined},
		{sqlstate.Errorf(sqlstate.Retry, ""), history.Failed, history.Failed},
		{sqlstate.Errorf("08006", ""), history.Failed, history.Failed},
		{errRolledBack, history.Failed, history.Failed},
		{sqlstate.Errorf(sqlstate.OutcomeUnknown, ""), history.Unknown, history.Unknown},
		{io.ErrUnexpectedEOF, history.Failed, history.Unknown},
		{shutdown, history.Failed, history.Unknown},
	} {
		assert.Equal(t, c.before, outcome(c.err, false), c.err)
		assert.Equal(t, c.during, outcome(c.err, true), c.err)
	}
}

func TestFlashSaleFollowsZipf(t *testing.T) {
	t.Parallel()
	const draws = 1_000_000
	c := &client{rand: rand.New(rand.NewPCG(1, 2))}
	counts := map[int64]int{}
	for range draws {
		counts[c.flashProduct()]++
	}
	assert.Len(t, counts, 300)
	const harmonic = 6.2827
	for _, product := range []int64{1, 2, 10, 100} {
		assert.InEpsilon(t, draws/harmonic/float64(product), counts[product], 0.1)
	}
}

func TestParseLoad(t *testing.T) {
	t.Parallel()
	load, err := ParseLoad("flash=2.5,style=pipeline,conns=8")
	require.NoError(t, err)
	assert.Equal(t, Load{Name: "flash", Rate: 2.5, Style: "pipeline", Conns: 8}, load)
	for _, spec := range []string{"", "flash", "flash=0", "flash=NaN", "sale=1", "flash=1,style=x", "flash=1,conns=-1", "flash=1,x=1"} {
		_, err := ParseLoad(spec)
		assert.Error(t, err, spec)
	}
}
