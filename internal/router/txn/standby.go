package txn

import (
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// OnStandby readies a standby's connection for one read. The participant is not the transaction's: use it with Receive and
// Release alone.
func (tx *Tx) OnStandby(at *store.Store, conn *pool.Conn) (*Participant, error) {
	p := &Participant{Store: at, conn: conn}
	p.stamp = conn.Stamp
	tx.KnownSchema().Impose(conn)
	if err := tx.translate(conn, at); err != nil {
		return p, err
	}
	return p, tx.queueEpochs(p)
}
