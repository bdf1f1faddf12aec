#!/usr/bin/env bash
# Builds the conformance drivers of the TypeScript and C# clients for promise-check's --client-directory.
# It needs Node.js and the .NET 8 SDK.
set -euo pipefail
output_directory="$(realpath -m "${1:?usage: build-clients.sh OUTPUT_DIRECTORY}")"
checkout="$(realpath "$(dirname "$0")/../..")"
mkdir -p "$output_directory/project"

make -C "$checkout" build-typescript
mkdir -p "$output_directory/typescript"
ln -sf "$checkout/sdk/typescript/dist/conformance/driver.js" "$output_directory/typescript/driver.js"

cp "$checkout"/sdk/csharp/{global.json,nuget.config,conformance/Driver.cs} "$output_directory/project"
cat >"$output_directory/project/Driver.csproj" <<PROJECT
<Project Sdk="Microsoft.NET.Sdk">
  <PropertyGroup><OutputType>Exe</OutputType><TargetFramework>net8.0</TargetFramework></PropertyGroup>
  <ItemGroup><ProjectReference Include="$checkout/sdk/csharp/src/Sunreach.csproj" /></ItemGroup>
</Project>
PROJECT
cd "$output_directory/project"
dotnet publish --disable-build-servers --output "$output_directory/csharp"
