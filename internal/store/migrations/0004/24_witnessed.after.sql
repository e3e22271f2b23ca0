SELECT cleave.witness_all() FROM cleave.split LIMIT 1;
