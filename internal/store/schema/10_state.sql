-- The state that routers follow. 11_access.sql says who may use it.
CREATE SCHEMA cleave;
GRANT USAGE ON SCHEMA cleave TO PUBLIC;
-- Applications call its functions, whatever the database's default privileges are. The others are revoked one by one.
DO $$ BEGIN
    ALTER DEFAULT PRIVILEGES IN SCHEMA cleave GRANT EXECUTE ON FUNCTIONS TO PUBLIC;
END $$;

CREATE TABLE cleave.meta (
    format  int     NOT NULL,
    store   text    NOT NULL,
    token   text    NOT NULL,
    version bigint  NOT NULL DEFAULT 1,
    first   boolean NOT NULL,            -- defines the groups, and owns the tables that are in none
    seeded  boolean NOT NULL,            -- has the application's schema, and takes part in DDL
    stamp   text    NOT NULL DEFAULT '', -- a seeded store's, as on the first store's roll
    drift   text[]  DEFAULT '{}',        -- how an upgrade found its schema to differ from the first store's; null until compared
    other_token text,                    -- accepted too, while the secret is being changed
    key     text    NOT NULL DEFAULT gen_random_uuid() -- signs what a session may see and must not forge; it outlasts a secret
);

-- It has a row while processes of an older format may be at work. Until they have gone, cleave.meta keeps their format.
CREATE TABLE cleave.upgrade (
    format   int     NOT NULL,              -- of the tables and functions
    admitted boolean NOT NULL DEFAULT false -- of the generated code too, so that format's processes may work
);

-- The first store lists each other store before it seeds it. See roll.go.
CREATE TABLE cleave.roll (
    store  text PRIMARY KEY,
    stamp  text NOT NULL DEFAULT gen_random_uuid(),
    seeded boolean NOT NULL DEFAULT false
);

-- Raised by every transaction that changes what routers load from the first store's catalog.
CREATE TABLE cleave.catalog (
    version bigint NOT NULL,
    polled  numeric,                     -- the schema's digest at the last poll, if there has been one
    regroupings bigint NOT NULL DEFAULT 0, -- how many of the latest versions have changed only groups or key triggers
    altered jsonb                        -- see cleave.note_altered
);
INSERT INTO cleave.catalog VALUES (1);

CREATE TABLE cleave.leases (
    router text PRIMARY KEY,
    beat   bigint NOT NULL DEFAULT txid_current(), -- differs at each renewal
    seen   bigint NOT NULL,              -- the last version that the router has acted on
    held   int[]  NOT NULL               -- the groups that it holds at that version, with no writer left
) WITH (fillfactor = 10);

-- Groups are defined in the first store. Another store has a copy of each group that has been moved to it.
CREATE TABLE cleave.groups (
    id    int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name  text NOT NULL UNIQUE,
    owner text NOT NULL,
    role  text NOT NULL DEFAULT ''       -- if set, only its members may change the group's schema
);

-- The tables and sequences of each group. A partition belongs to its root's group and is not listed.
CREATE TABLE cleave.members (
    relation regclass PRIMARY KEY,
    group_id int NOT NULL REFERENCES cleave.groups
);

CREATE TABLE cleave.authority (
    group_id  int PRIMARY KEY,
    epoch     bigint NOT NULL,
    state     text   NOT NULL CHECK (state IN ('owner', 'holding', 'fenced', 'handed', 'follower')),
    peer      text   NOT NULL DEFAULT '', -- the other store, while the group is moving or reversible
    attempt   bigint NOT NULL DEFAULT 0,  -- the version at which the last flip began here
    evicting  boolean NOT NULL DEFAULT false, -- that flip fails the writers that it has waited for in vain
    sequences jsonb,                      -- their values at the fence, and then those that go with the hand-over
    opened    bigint,                     -- the transaction that last took the group over
    declined  bigint                      -- the last epoch at which this store would not take it over
);

CREATE TABLE cleave.marks (
    relation text NOT NULL,              -- a qualified table name, or * for all
    decider  text NOT NULL,              -- crossed by transactions decided there; empty for joined, + for watched
    since    bigint NOT NULL,            -- the version that first shows it
    until    bigint NOT NULL,            -- the last decision epoch that it covers: the decider's, or else this store's
    PRIMARY KEY (relation, decider)
);

CREATE SEQUENCE cleave.era;
SELECT setval('cleave.era', 1);

CREATE FUNCTION cleave.touch() RETURNS bigint LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT pg_notify('cleave', '');
    UPDATE cleave.meta SET version = version + 1 RETURNING version;
$$;

-- The tables that a feed may read, with a partition's root in its place, or * for all.
CREATE FUNCTION cleave.published_tables() RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.decodes_all() OR EXISTS (SELECT FROM pg_publication WHERE puballtables) THEN
        RETURN '{*}';
    END IF;
    RETURN ARRAY(SELECT DISTINCT (pg_identify_object('pg_class'::regclass, coalesce(pg_partition_root(rel), rel), 0)).identity FROM (
        SELECT prrelid FROM pg_publication_rel
        UNION SELECT c.oid FROM pg_publication_namespace, pg_class c
            WHERE EXISTS (SELECT FROM pg_publication_namespace) AND relnamespace = pnnspid AND relkind IN ('r', 'p')) listed (rel));
END $$;

-- The details are left out when the caller has them already.
CREATE FUNCTION cleave.state(known bigint) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT json_build_object(
        'version', m.version,
        'catalog', (SELECT version FROM cleave.catalog),
        'schema', (SELECT version - regroupings FROM cleave.catalog),
        'altered', (SELECT altered FROM cleave.catalog),
        'era', (SELECT last_value FROM cleave.era),
        'flushed', pg_current_wal_flush_lsn() - '0/0',
        'seeded', m.seeded,
        'upgrading', EXISTS (SELECT FROM cleave.upgrade),
        'stamp', m.stamp,
        'uncompared', m.drift IS NULL,
        'unsurveyed', EXISTS (SELECT FROM cleave.strays WHERE NOT surveyed),
        'roll', CASE WHEN m.version <> known THEN (
            SELECT json_object_agg(r.store, json_build_object('stamp', r.stamp, 'seeded', r.seeded)) FROM cleave.roll r) END,
        'watched', cleave.is_watched(),
        'can_prepare', current_setting('max_prepared_transactions') <> '0',
        'feeds', current_setting('wal_level') = 'logical'
            AND (EXISTS (SELECT FROM pg_publication) OR EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database())),
        'published', CASE WHEN current_setting('wal_level') = 'logical' THEN cleave.published_tables() END,
        'release', current_setting('server_version_num')::int,
        'defaults', (SELECT md5(setconfig::text) FROM pg_db_role_setting WHERE (setdatabase, setrole) = (0, 0) AND NOT m.first),
        'authority', CASE WHEN m.version <> known THEN (
            SELECT json_agg(json_build_object('group', group_id, 'epoch', epoch, 'state', state, 'peer', peer,
                'imminent', (group_id, epoch) IN (SELECT i.group_id, i.epoch FROM cleave.imminent i),
                'evicting', evicting AND state <> 'owner' AND state <> 'follower'))
            FROM cleave.authority) END,
        'marks', CASE WHEN m.version <> known THEN (
            SELECT json_object_agg(relation, deciders)
            FROM (SELECT relation, array_agg(decider) AS deciders FROM cleave.marks GROUP BY relation) k) END)
    FROM cleave.meta m);
END $$;

-- Functions that an application's role may reach, but only a router may call, start with this.
-- Under a caller's enable_seqscan = off its plan would look so dear that PostgreSQL compiled it at every call.
CREATE FUNCTION cleave.require_token(given text) RETURNS void LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    tokens text[];
BEGIN
    tokens := (SELECT ARRAY[token, other_token] FROM cleave.meta); -- with no parameter, it is planned once
    IF (given = ANY (tokens)) IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a cleave router may call this function';
    END IF;
END $$;
