package txn

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

	"cleave/internal/pg/sqlstate"
)

func TestClientIsToldToRetryWhenAStoreStops(t *testing.T) {
	tx := (&Cluster{life: t.Context()}).New(nil, nil)
	for _, code := range []string{"57P01", "57P03"} {
		err := fmt.Errorf("probe a parent: %w", &pgconn.PgError{Severity: "FATAL", Code: code})
		assert.Equal(t, sqlstate.Retry, tx.Explain(err).Code)
	}
	assert.Equal(t, "57P01", tx.Explain(sqlstate.Errorf("57P01", "stopping")).Code, "the router itself is stopping")
}

func TestClientIsToldThatNothingWasAppliedOnlyIfNoCommitCanHaveBeen(t *testing.T) {
	strange, overloaded := errors.New("strange"), sqlstate.Errorf(sqlstate.Retry, "overloaded")
	for _, c := range []struct {
		reply, later error
		want         string
	}{
		{reply: strange, later: strange, want: sqlstate.OutcomeUnknown},
		{reply: nil, later: strange, want: sqlstate.OutcomeUnknown},
		{reply: nil, later: overloaded, want: sqlstate.OutcomeUnknown},
		{reply: overloaded, later: overloaded, want: sqlstate.Retry},
		{reply: overloaded, later: strange, want: sqlstate.Retry},
	} {
		tx := (&Cluster{life: t.Context()}).New(nil, nil)
		tx.noteCommitReply(true, c.reply)
		told := tx.Explain(c.later)
		assert.Equal(t, c.want, told.Code, "%v, then %v", c.reply, c.later)
		if c.want != sqlstate.Retry {
			assert.NotContains(t, told.Hint, "Nothing was applied")
		}
	}
}
