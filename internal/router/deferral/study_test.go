package deferral

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/hot"
	"cleave/internal/hot/shape"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/sql/catalog"
)

// Whatever follows a deferred update consults the habit of the transaction's first.
func TestAnUpdateIsStudiedWhileItsGroupHasNoKnownOwner(t *testing.T) {
	stock := &catalog.Relation{Qualified: "public.stock", Group: 1}
	u := &hotUse{template: &template{Statement: &shape.Statement{Kind: shape.Update, Table: stock}, habit: &hot.Habit{}}}
	d := &Deferral{hot: &HotRows{heat: &hot.Heat{}}, Session: &state.Session{Tx: state.Transaction{Tx: &txn.Tx{View: &view.View{}}}}}
	d.studyUpdate(u, false)
	require.Same(t, u.habit, d.study.first)
	require.Equal(t, []string{"public.stock"}, d.study.tables)
}
