package replicate

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

func TestOnlyAnErrorThatKeepsComingIsAFault(t *testing.T) {
	check, lost := sqlstate.Errorf("23514", "a row fails"), errors.New("connection lost")
	check.Where = "PL/pgSQL function fold(text) line 1\nSQL statement"
	full := &pgconn.PgError{SeverityUnlocalized: "FATAL", Code: "XX000", Message: "could not write init file"}
	gone := func(table string) error { return sqlstate.Errorf("42P01", "no table %s", table) }
	const fault = "ERROR: a row fails (SQLSTATE 23514), in PL/pgSQL function fold(text) line 1"
	for name, c := range map[string]struct {
		errs  []error
		apart time.Duration
		fault string
	}{
		"again and again":      {[]error{check, check, check}, 2 * time.Second, fault},
		"among others":         {[]error{check, gone("a"), check, lost, check}, 2 * time.Second, fault},
		"for a moment":         {[]error{check, check, check, check}, time.Second, ""},
		"once, in a long copy": {[]error{check}, time.Hour, ""},
		"another each time":    {[]error{gone("a"), gone("b"), gone("c")}, time.Hour, ""},
		"between successes":    {[]error{check, check, nil, check}, time.Hour, ""},
		"a full disk":          {[]error{full, full, full}, time.Hour, ""},
		"an outage":            {[]error{lost, lost, lost}, time.Hour, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			var s Streak
			for _, err := range c.errs {
				s.Note(err)
				time.Sleep(c.apart)
			}
			require.Equal(t, c.fault, s.Fault(), name)
		})
	}
}
