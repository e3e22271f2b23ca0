package check

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
)

const replicaPatience = 5 * time.Second

// readersSQL describes a replica's clients, but for cleave's own connections and its routers'.
const readersSQL = `SELECT pg_is_in_recovery(), ARRAY(
	SELECT DISTINCT format('%s (user %s, from %s)', coalesce(nullif(application_name, ''), 'a client'), usename, coalesce(host(client_addr), 'its own machine'))
	FROM pg_stat_activity WHERE pid IN (SELECT cleave.direct_clients()))`

// checkReplicas names the readers of the source's read replicas, and returns how many of a store's have answered as standbys.
func (m *move) checkReplicas(ctx context.Context, f *facts) (found int) {
	for _, replica := range f.ReadReplicas() {
		addr := net.JoinHostPort(replica.ConnConfig.Host, strconv.Itoa(int(replica.ConnConfig.Port)))
		standby, readers, err := askReplica(ctx, replica.ConnConfig)
		switch {
		case err != nil:
			m.addForStore(Costs, f, "Bring it back, or take it out of read_replicas.", "Its read replica %s does not answer, so its readers are unknown: %v.", addr, err)
		case !standby:
			m.addForStore(Costs, f, "Take it out of read_replicas.", "Its read replica %s is no standby.", addr)
		default:
			found++
		}
		for _, reader := range readers {
			if f.Store == m.source {
				m.add(Finding{
					Verdict: BlocksFlip, Kind: "replica's reader", Subject: reader,
					Detail: fmt.Sprintf("It is connected to read replica %s, which refuses reads of the group's tables after the flip.", addr),
					Action: "Connect it to a router, with cleave.standby = on.",
				})
			}
		}
	}
	return found
}

func askReplica(ctx context.Context, config *pgx.ConnConfig) (standby bool, readers []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return false, nil, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, readersSQL).Scan(&standby, &readers)
	return standby, readers, err
}
