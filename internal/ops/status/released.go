package status

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/store"
)

// findPrimary is for a store that has been released, whose database has nothing of cleave's to take a lease on.
func (s *Store) findPrimary(ctx context.Context, sc config.Store) {
	s.Detail = fmt.Sprintf("store %s has no primary", sc.Name)
	var term uint64
	for i, n := range s.Nodes {
		if n.Role == node.Primary && n.Term > term {
			s.Primary, s.Detail, term = sc.Nodes[i].Postgres, "", n.Term
		}
	}
	if !s.External {
		return
	}
	login, err := store.ParseURL(sc.External)
	if err != nil {
		return
	}
	login.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	if conn, err := pgconn.ConnectConfig(ctx, &login.ConnConfig.Config); err == nil {
		s.Primary, s.Detail = conn.Conn().RemoteAddr().String(), ""
		_ = conn.Close(ctx)
	}
}
