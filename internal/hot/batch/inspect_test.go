package batch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// A look that is given up reports a missing row, which passes each ticket that is then issued.
func TestALookIsRepeatedAfterAFullPool(t *testing.T) {
	t.Parallel()
	picture := Picture{Owner: func(int) (*store.Store, bool) { return nil, false }}
	insp := &inspector{Service: &Service{Cluster: Cluster{Picture: func() Picture { return picture }}}}
	insp.learn(&shape.Spec{}, nil)
	assert.True(t, insp.mayPass(sqlstate.Errorf(sqlstate.Retry, "the store is overloaded")))
	assert.False(t, insp.mayPass(sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied")))
}
