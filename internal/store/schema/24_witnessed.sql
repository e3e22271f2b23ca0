-- A superuser can switch event triggers off, and change a definition in one store with no stray. To print and compare them all for each
-- flip would wait for locks, and two versions print some alike only in meaning. So a store notes the DDL that it sees, and the rest is compared.
--
-- A definition is told by the (sub)transaction that wrote its dependencies. A new text rewrites them all, and a grant or a new name does not.

-- A row with no value stands for the one that wrote it.
CREATE TABLE cleave.witnessed (writer xid);

CREATE VIEW cleave.definitions AS
SELECT classid, objid, xmin AS writer FROM pg_depend
WHERE objid >= 16384 AND classid = ANY ('{pg_rewrite,pg_proc,pg_attrdef,pg_constraint,pg_trigger,pg_policy,pg_type}'::regclass[]::oid[]);

CREATE VIEW cleave.unwitnessed AS
SELECT classid, objid FROM cleave.definitions GROUP BY classid, objid -- a join would be a nested loop until the notes have been analyzed
HAVING NOT bool_or(writer IN (SELECT coalesce(writer, xmin) FROM cleave.witnessed));

-- Is for when the stores are known to agree.
CREATE FUNCTION cleave.witness_all() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.witnessed;
    INSERT INTO cleave.witnessed SELECT writer FROM cleave.definitions GROUP BY writer;
$$;
REVOKE ALL ON FUNCTION cleave.witness_all FROM PUBLIC;
