SELECT cleave.replace_setval() WHERE cleave.is_superuser();
