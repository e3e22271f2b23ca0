package replicate

import (
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
)

// DDL and other moves can cause any error for a moment, so one counts as a fault only if it keeps coming.
const (
	faultAfterTries = 3
	faultAfter      = 5 * time.Second
)

const (
	ioError       = "58030"
	internalError = "XX000"
)

// Streak tells an error that trying again will not cure from one that passes. The zero value has seen none.
type Streak struct {
	last error
	seen map[string][]time.Time // when each hopeless error first came, since the last success
}

// Note records how an attempt ended, and says whether that is news.
func (s *Streak) Note(err error) (news bool) {
	if err == nil {
		*s = Streak{}
		return false
	}
	news = s.last == nil || err.Error() != s.last.Error()
	if s.last = err; s.seen == nil {
		s.seen = map[string][]time.Time{}
	}
	if times := s.seen[err.Error()]; hopeless(err) && len(times) < faultAfterTries {
		s.seen[err.Error()] = append(times, time.Now())
	}
	return news
}

// Problem describes the last error, if the last attempt had one.
func (s *Streak) Problem() string {
	if s.last == nil {
		return ""
	}
	text := s.last.Error()
	if e, ok := errors.AsType[*pgconn.PgError](s.last); ok && e.Where != "" {
		// The innermost context names the function or the table. What it goes on to quote may be a row.
		where, _, _ := strings.Cut(e.Where, "\n")
		if where, _, _ = strings.Cut(where, `: "`); !strings.Contains(where, "cleave") && !strings.HasPrefix(where, "SQL statement") {
			text += ", in " + where
		}
	}
	return text
}

// Fault is Problem, once it is plain that only the operator can cure it.
func (s *Streak) Fault() string {
	if s.last == nil {
		return ""
	}
	if times := s.seen[s.last.Error()]; len(times) < faultAfterTries || time.Since(times[0]) < faultAfter {
		return ""
	}
	return s.Problem()
}

// hopeless says whether an error is of a kind that neither waiting nor a failover cures.
func hopeless(err error) bool {
	code := sqlstate.Of(err)
	if e, ok := errors.AsType[*pgconn.PgError](err); code == ioError || ok && code == internalError && e.SeverityUnlocalized == "FATAL" {
		return false // a login that cannot write its file on a full disk says only the second
	}
	return sqlstate.IsRefusal(err) || errors.Is(err, errSourceRewound) ||
		strings.HasPrefix(code, "XX") || code == sqlstate.NotInState || code == sqlstate.StaleEpoch
}
