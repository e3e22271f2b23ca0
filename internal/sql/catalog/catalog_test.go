package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
	"cleave/internal/sql/catalog/catalogtest"
	"cleave/internal/testkit/pgtest"
)

const schema = `
CREATE TYPE mood AS ENUM ('ok');
CREATE TABLE "Parent" (a int, gone int, b text COLLATE "C", m mood[], PRIMARY KEY (b, a) INCLUDE (m));
ALTER TABLE "Parent" DROP gone;
CREATE TABLE child (id serial CHECK (id > 0), a int, b varchar(9),
	FOREIGN KEY (b, a) REFERENCES "Parent" ON DELETE SET NULL (a) DEFERRABLE) PARTITION BY HASH (id);
CREATE TABLE child_0 PARTITION OF child FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE VIEW v WITH (security_invoker) AS SELECT * FROM child FOR UPDATE;
INSERT INTO cleave.groups (name, owner) VALUES ('kids', 'team');
INSERT INTO cleave.members VALUES ('child', 1), ('child_id_seq', 1);`

func TestLoad(t *testing.T) {
	t.Parallel()
	c, _ := catalogtest.Load(t, schema)
	find := func(name string) *catalog.Relation { return c.Lookup([]string{"none", "public"}, "", name) }
	parent, child := find("Parent"), find("child")

	assert.Equal(t, map[int]string{1: "kids"}, c.Groups)
	assert.Equal(t, `public."Parent"`, parent.Qualified)
	assert.Equal(t, []*catalog.Column{parent.Column("b"), parent.Column("a")}, parent.PrimaryKey)
	assert.Equal(t, "public.mood[]", parent.Column("m").Type)
	assert.Equal(t, `pg_catalog."C"`, parent.Column("b").Collation)
	assert.Equal(t, "character varying(9)", child.Column("b").Type)
	assert.Same(t, child, find("child_0").Root)
	assert.Equal(t, 1, find("child_0").Group)
	assert.Equal(t, 1, child.Column("id").Default.Sequences[0].Group)
	assert.Same(t, child.Column("id"), child.Checks[0].Columns[0])
	assert.True(t, find("pg_class").System)
	assert.True(t, find("v").SecurityInvoker)
	assert.Same(t, child, find("v").Query.Locks[0])

	require.Len(t, c.ForeignKeys, 1)
	k := parent.ReferencedBy[0]
	assert.Same(t, child, k.Child)
	assert.Equal(t, catalog.SetNull, k.OnDelete)
	assert.Equal(t, []*catalog.Column{child.Column("a")}, k.DeleteSets)
	assert.True(t, k.Deferrable && !k.Deferred && !k.StandIn)
}

func TestLoadDoesNotWaitForOpenDDL(t *testing.T) {
	t.Parallel()
	_, conn := catalogtest.Load(t, schema)
	_, err := conn.Exec(t.Context(), `BEGIN; LOCK child, "Parent", v; ALTER TABLE child ADD later int`)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := catalog.Load(ctx, pgtest.Connect(t, conn.Config().ConnString()))
	require.NoError(t, err)
	assert.Nil(t, c.Lookup(nil, "public", "child").Column("later"))
}

func BenchmarkLoad(b *testing.B) {
	_, conn := catalogtest.Load(b, `DO $$BEGIN FOR i IN 1..420 LOOP EXECUTE format(
		'CREATE TABLE t%s (id serial PRIMARY KEY, up int REFERENCES t1, a text, b int CHECK (b > 0), c date, d int)', i);
		END LOOP; END$$`)
	for b.Loop() {
		_, err := catalog.Load(b.Context(), conn)
		require.NoError(b, err)
	}
}
