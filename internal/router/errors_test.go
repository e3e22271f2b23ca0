package router

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

	"cleave/internal/pg/sqlstate"
)

func TestClientIsToldToRetryWhenAStoreStops(t *testing.T) {
	s := &session{}
	s.rearm(t.Context())
	for _, code := range []string{"57P01", "57P03"} {
		err := fmt.Errorf("probe a parent: %w", &pgconn.PgError{Severity: "FATAL", Code: code})
		assert.Equal(t, sqlstate.Retry, s.clientError(err).Code)
	}
	assert.Equal(t, "57P01", s.clientError(errShutdown).Code, "the router itself is stopping")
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
		s := &session{}
		s.rearm(t.Context())
		s.noteCommitReply(&participant{writer: true}, c.reply)
		told := s.clientError(c.later)
		assert.Equal(t, c.want, told.Code, "%v, then %v", c.reply, c.later)
		if c.want != sqlstate.Retry {
			assert.NotContains(t, told.Hint, "Nothing was applied")
		}
	}
}
