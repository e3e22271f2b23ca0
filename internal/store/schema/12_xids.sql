-- A row keeps its 32-bit xmin when it is frozen. So once the ids have wrapped, age() puts about half of the old rows in the future.

CREATE FUNCTION cleave.is_running(id xid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    near xid8 := pg_snapshot_xmax(pg_current_snapshot());
    whole bigint := near::text::bigint + age(near::xid) - age(id);
BEGIN
    RETURN whole > 2 AND pg_xact_status(whole::text::xid8) IS NOT DISTINCT FROM 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN -- no transaction has had that id yet
    RETURN false;
END $$;

-- Whether an id is one that a transaction is still to get, as that of a visible row can be only if the row is frozen.
CREATE FUNCTION cleave.is_unborn(id xid) RETURNS boolean LANGUAGE sql STABLE RETURN age(id) <= age(pg_snapshot_xmax(pg_current_snapshot())::xid);

-- Whether this transaction, or one of its subtransactions, wrote a row that it can see. A catalog must be known to cleave.renew_frozen_rows.
CREATE FUNCTION cleave.is_recent(written xid) RETURNS boolean LANGUAGE sql STABLE RETURN age(written) <= 0 AND cleave.is_running(written);
