package member

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// disk is etcd's data directory, while etcd is not running.
type disk struct{ dir string }

// raftLog is an open write-ahead log and what it holds.
type raftLog struct {
	*wal.WAL
	state *raftpb.HardState
	end   position
}

// open returns nil if there is no log.
func (d disk) open() (*raftLog, error) {
	dir, quiet := datadir.ToWALDir(d.dir), zap.NewNop()
	if !wal.Exist(dir) {
		return nil, nil
	}
	wal.Repair(quiet, dir) // cuts off a torn last record
	snapshots, err := wal.ValidSnapshotEntries(quiet, dir)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(fmt.Errorf("cannot read %s", dir), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	w, err := wal.Open(quiet, dir, snapshot)
	if err != nil {
		return nil, err
	}
	header, state, entries, err := w.ReadAll()
	var metadata etcdserverpb.Metadata
	if err = errors.Join(err, proto.Unmarshal(header, &metadata)); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	log := &raftLog{WAL: w, state: state, end: position{snapshot.GetTerm(), snapshot.GetIndex()}}
	voter := slices.Contains(snapshot.GetConfState().GetVoters(), metadata.GetNodeID())
	for _, e := range entries {
		log.end = position{e.GetTerm(), e.GetIndex()}
		var change raftpb.ConfChange
		if e.GetType() == raftpb.EntryConfChange && proto.Unmarshal(e.GetData(), &change) == nil && change.GetNodeId() == metadata.GetNodeID() {
			voter = change.GetType() == raftpb.ConfChangeAddNode
		}
	}
	if !voter {
		log.end = position{}
	}
	return log, nil
}

func (d disk) position() (position, error) {
	log, err := d.open()
	if log == nil {
		return position{}, err
	}
	return log.end, log.Close()
}

// commitAll marks the whole log as committed, because etcd founds a cluster from that part alone, and a member may
// not have heard that its last entries were acknowledged. It reports false, and clears the disk, if there is nothing
// to found from.
func (d disk) commitAll() (bool, error) {
	log, err := d.open()
	if err != nil {
		return false, err
	}
	if log == nil {
		return false, d.erase()
	}
	if log.end == (position{}) {
		return false, errors.Join(log.Close(), d.erase())
	}
	// In a copy that was taken while the member ran, the database can be ahead of the log. Empty entries stand for what it has applied.
	var padding []*raftpb.Entry
	for applied := d.applied(); log.end.Index < applied.Index; {
		log.end = position{max(log.end.Term, applied.Term), log.end.Index + 1}
		padding = append(padding, &raftpb.Entry{Term: new(log.end.Term), Index: new(log.end.Index)})
	}
	log.state.Commit = &log.end.Index
	if log.state.GetTerm() < log.end.Term {
		log.state.Term = &log.end.Term
	}
	return true, errors.Join(log.Save(log.state, padding), log.Sync(), log.Close())
}

// applied returns the last entry that the database holds.
func (d disk) applied() (last position) {
	path := datadir.ToBackendFileName(d.dir)
	if _, err := os.Stat(path); err != nil {
		return last
	}
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	defer db.Close()
	last.Index, last.Term = schema.ReadConsistentIndex(db.ReadTx())
	return last
}

// erase renames first, so that a crash never leaves part of a directory in place.
func (d disk) erase() error {
	old := d.dir + ".old"
	if err := os.RemoveAll(old); err != nil {
		return err
	}
	if err := os.Rename(d.dir, old); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.RemoveAll(old)
}
