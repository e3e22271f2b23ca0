package router

import (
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
